// Submits one claim and prints its decision after verifying the certificate. Needs Node.js 20.
//
//   QUORATE_TOKEN=$(cat DIR/gateway/token) node submit.mjs DIR/cluster.json claim.json

import { readFileSync } from "node:fs";
import { computeClaimDigest, verifyCertificate, verifyFinalization } from "./verify.mjs";

const [clusterPath, claimPath] = process.argv.slice(2);
if (!claimPath) throw new Error("usage: node submit.mjs CLUSTER_JSON CLAIM_JSON");
// TextDecoder drops a byte-order mark, and with fatal it refuses another encoding.
const [clusterText, claimText] = [clusterPath, claimPath].map((path) => new TextDecoder("utf-8", { fatal: true }).decode(readFileSync(path)));
const cluster = JSON.parse(clusterText);

const response = await fetch(`${process.env.QUORATE_GATEWAY ?? "http://127.0.0.1:8480"}/v1/claims`, {
  method: "POST",
  headers: { Authorization: `Bearer ${process.env.QUORATE_TOKEN}`, "Content-Type": "application/json" },
  body: claimText,
});
// After 202, 429 or 503, sending the same claim again is safe.
if (response.status !== 200) throw new Error(`the gateway answered ${response.status}: ${await response.text()}`);

// Only the record inside the certificate is signed, so the response's "decision" is not read.
const result = await response.json();
const decision = verifyCertificate(cluster, result.certificate);
if (decision.claim_digest !== computeClaimDigest(JSON.parse(claimText))) throw new Error("the certificate is for another claim");
console.log(JSON.stringify(decision, null, 2));

// The answer and the hold of a finalization replace those of its commit.
const effective = result.finalization ? verifyFinalization(cluster, result.finalization.certificate, decision) : decision;
if (effective !== decision) console.log(JSON.stringify(effective, null, 2));
if (effective.hold === "awaiting_ballots") console.error("The decision awaits ballots: pay nothing on it until /v1/payments lists its finalization.");
else if (effective.hold) console.error(`The decision is held for ${effective.hold}: pay nothing on it until a person accepts it.`);
