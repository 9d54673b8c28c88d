// Verifies a Quorate certificate with Node.js alone. docs/reference/certificates.md specifies the format.

import { createHash, createPublicKey, verify } from "node:crypto";

/**
 * @typedef {{version: number, record: string, index: number, inclusion_proof: string[], checkpoint: string, epochs?: Certificate[]}} Certificate
 * @typedef {{verifier_key: string, role?: string}} Replica
 * @typedef {{cluster_id: string, committees: {replicas: Replica[]}[]}} Cluster
 */

/** @type {(...parts: Buffer[]) => Buffer} */
const computeHash = (...parts) => createHash("sha256").update(Buffer.concat(parts)).digest();

/** @type {(text: string) => Buffer} */
const decodeBase64 = (text) => Buffer.from(text, "base64");

/**
 * Returns the record that a certificate proves, or throws.
 * @param {Cluster} cluster The content of cluster.json.
 * @param {Certificate} certificate
 */
export function verifyCertificate(cluster, certificate) {
  const origin = certificate.checkpoint.split("\n")[0];
  const committee = cluster.committees.findIndex((_, index) => origin === `quorate/${cluster.cluster_id}/${index}`);
  if (committee < 0) throw new Error("the checkpoint is of another cluster");

  // Each epoch record is signed with the keys before it, and replaces one of them or lists all replicas. Only those without a role vote.
  let keys = cluster.committees[committee].replicas.map((replica) => replica.verifier_key);
  const epochs = certificate.epochs ?? [];
  for (const [epoch, epochCertificate] of epochs.entries()) {
    const change = openRecord(epochCertificate, origin, epoch, keys.filter(Boolean));
    if (change.kind !== "epoch" || change.epoch !== epoch + 1) throw new Error(`epochs[${epoch}] does not start epoch ${epoch + 1}`);
    if (change.replicas) keys = change.replicas.map((/** @type {Replica} */ replica) => replica.role ? "" : replica.verifier_key);
    else if (keys[change.replica]) keys[change.replica] = change.verifier_key;
  }

  const record = openRecord(certificate, origin, epochs.length, keys.filter(Boolean));
  if (["decision", "finalization", "resolution", "late_dissent"].includes(record.kind)) {
    const position = computeHash(Buffer.from(record.claim_id.split("~")[0])).readBigUInt64BE();
    if (Number(position * BigInt(cluster.committees.length) >> 64n) !== committee) throw new Error("another committee owns the claim ID");
  }
  return record;
}

/**
 * Returns the finalization that a certificate proves, or throws if that is not one of the verified decision.
 * @param {Cluster} cluster
 * @param {Certificate} certificate
 * @param {{claim_id: string, sequence: number}} decision
 */
export function verifyFinalization(cluster, certificate, decision) {
  const record = verifyCertificate(cluster, certificate);
  if (record.kind !== "finalization" || record.claim_id !== decision.claim_id || record.decision_sequence !== decision.sequence) {
    throw new Error("the record is not a finalization of the decision");
  }
  return record;
}

/**
 * Returns the total that is owed on a history from a verified record on, or undefined if the record leaves it.
 * A commit that is held for "awaiting_ballots" leaves it, and its finalization sets it unless that has a hold too.
 * @param {{kind: string, verdict?: string, payout_cents?: number, hold?: string, simulated?: boolean}} record
 * @returns {number | undefined}
 */
export function getOwedCents(record) {
  // Other kinds can have a verdict and a payout too: those of a blind review are an opinion.
  if (!["decision", "finalization", "resolution"].includes(record.kind)) return undefined;
  if (record.simulated) return 0;
  if (record.hold) return undefined;
  return record.verdict === "deny" ? 0 : record.payout_cents;
}

/** @type {(certificate: Certificate, origin: string, epoch: number, keys: string[]) => any} */
const openRecord = (certificate, origin, epoch, keys) => {
  if (certificate.version !== 1) throw new Error(`certificate version ${certificate.version} is unknown`);
  const [body, signatureBlock = ""] = certificate.checkpoint.split("\n\n");
  const [signedOrigin, treeSize, rootHash, , epochLine] = body.split("\n");
  if (signedOrigin !== origin || epochLine !== `epoch ${epoch}`) throw new Error(`the checkpoint is not of ${origin} in epoch ${epoch}`);

  // Counting keys instead of signature lines counts each replica once.
  const signerCount = keys.filter((key) => signatureBlock.split("\n").some((line) => isSignatureOf(key, `${body}\n`, line))).length;
  const quorum = keys.length - Math.floor((keys.length - 1) / 3);
  if (signerCount < quorum) throw new Error(`${signerCount} replicas signed the checkpoint; a quorum is ${quorum}`);

  const record = decodeBase64(certificate.record);
  const root = computeRoot(record, BigInt(certificate.index), BigInt(treeSize), certificate.inclusion_proof.map(decodeBase64));
  if (!root.equals(decodeBase64(rootHash))) throw new Error("the record is not in the signed tree");
  return JSON.parse(record.toString());
};

/** @type {(verifierKey: string, text: string, signatureLine: string) => boolean} */
const isSignatureOf = (verifierKey, text, signatureLine) => {
  const [name, , ...keyParts] = verifierKey.split("+");
  const [, signerName, signature] = signatureLine.split(" ");
  // The key starts with an algorithm byte, and the signature with a 4-byte key ID.
  const x = decodeBase64(keyParts.join("+")).subarray(1).toString("base64url");
  return signerName === name &&
    verify(null, Buffer.from(text), createPublicKey({ format: "jwk", key: { kty: "OKP", crv: "Ed25519", x } }), decodeBase64(signature).subarray(4));
};

/**
 * Returns the root hash that an RFC 6962 inclusion proof leads to.
 * @type {(record: Buffer, index: bigint, treeSize: bigint, proof: Buffer[]) => Buffer}
 */
const computeRoot = (record, index, treeSize, proof) => {
  if (treeSize === 1n && index === 0n && proof.length === 0) return computeHash(Buffer.of(0), record);
  const sibling = proof.at(-1);
  if (treeSize <= 1n || sibling?.length !== 32) throw new Error("the inclusion proof does not fit the index and tree size");
  const leftSize = 1n << BigInt((treeSize - 1n).toString(2).length - 1);
  return index < leftSize
    ? computeHash(Buffer.of(1), computeRoot(record, index, leftSize, proof.slice(0, -1)), sibling)
    : computeHash(Buffer.of(1), sibling, computeRoot(record, index - leftSize, treeSize - leftSize, proof.slice(0, -1)));
};

/**
 * Returns the claim_digest that a decision on claim has.
 * @type {(claim: any) => string}
 */
export const computeClaimDigest = ({ claim_id, attempt, loss_date, claimed_cents, coverage, narrative, facts }) => {
  /** @type {(value: number | string) => Buffer} */
  const encodeField = (value) => typeof value === "string"
    ? Buffer.concat([encodeField(Buffer.byteLength(value)), Buffer.from(value)])
    : Buffer.from(value.toString(16).padStart(16, "0"), "hex");
  const fields = [claim_id, attempt ?? 1, loss_date, claimed_cents,
    coverage.type, coverage.limit_cents, coverage.deductible_cents, coverage.effective_from, coverage.effective_to];
  const encodedFacts = Object.keys(facts ?? {}).length > 0 ? [encodeField(formatCanonicalJSON(facts))] : [];
  return computeHash(Buffer.from("quorate/claim/v1\0"), ...fields.map(encodeField), computeHash(Buffer.from(narrative)), ...encodedFacts).toString("hex");
};

/**
 * Returns value as RFC 8785 JSON, whose members are sorted by name.
 * @type {(value: any) => string}
 */
const formatCanonicalJSON = (value) => {
  if (Array.isArray(value)) return `[${value.map(formatCanonicalJSON)}]`;
  if (value === null || typeof value !== "object") return JSON.stringify(value);
  return `{${Object.keys(value).sort().map((name) => `${JSON.stringify(name)}:${formatCanonicalJSON(value[name])}`)}}`;
};
