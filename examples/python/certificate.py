"""Verifies Quorate certificates. docs/reference/certificates.md specifies the format."""

import base64
import functools
import hashlib
import json
from typing import Any, NotRequired, TypedDict

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey

Record = dict[str, Any]

HISTORY_KINDS = ("decision", "finalization", "resolution", "late_dissent")


class Certificate(TypedDict):
    version: int
    record: str
    index: int
    inclusion_proof: list[str]
    checkpoint: str
    epochs: NotRequired[list["Certificate"]]


class Replica(TypedDict):
    verifier_key: str
    role: NotRequired[str]


class Committee(TypedDict):
    replicas: list[Replica]


class Cluster(TypedDict):
    """The members of cluster.json that a payer needs."""

    cluster_id: str
    simulated: bool
    committees: list[Committee]


class VerificationError(Exception):
    """A document does not follow from what a quorum has signed."""


class EpochChain:
    """The verified epochs of the committee that has signed checkpoint."""

    def __init__(self, cluster: Cluster, checkpoint: str) -> None:
        origins = [f"quorate/{cluster['cluster_id']}/{index}" for index in range(len(cluster["committees"]))]
        self.origin = checkpoint.partition("\n")[0]
        if self.origin not in origins:
            raise VerificationError(f"the checkpoint's origin {self.origin!r} is not a committee of cluster.json")
        self.committee_index = origins.index(self.origin)
        self.certificates: list[Certificate] = []
        self.keys_by_epoch = [list_voter_keys(cluster["committees"][self.committee_index]["replicas"])]

    def append_epochs(self, certificates: list[Certificate]) -> None:
        """Each epoch record is signed with the keys before it, and replaces one of them or lists all replicas."""
        for certificate in certificates:
            epoch, keys = len(self.certificates), self.keys_by_epoch[-1]
            change = open_record(certificate, self.origin, epoch, keys)
            if change["kind"] != "epoch" or change["epoch"] != epoch + 1:
                raise VerificationError(f"epochs[{epoch}] does not start epoch {epoch + 1}")
            if "replicas" in change:
                keys = list_voter_keys(change["replicas"])
            elif change["replica"] in keys:
                keys = keys | {change["replica"]: change["verifier_key"]}
            self.certificates.append(certificate)
            self.keys_by_epoch.append(keys)


def parse_checkpoint_number(checkpoint: str, name: str) -> int:
    """Return the unverified value of the line "epoch" or "generation", or 0 if checkpoint has none."""
    lines = checkpoint.partition("\n\n")[0].split("\n")
    return next((int(line.removeprefix(f"{name} ")) for line in lines if line.startswith(f"{name} ")), 0)


def verify_certificate(cluster: Cluster, certificate: Certificate, chain: EpochChain | None = None) -> Record:
    """Return the record that certificate proves, or raise VerificationError. chain replaces the epochs that certificate omits."""
    if chain is None:
        chain = EpochChain(cluster, certificate["checkpoint"])
        chain.append_epochs(certificate.get("epochs", []))
        epoch = len(chain.certificates)
    else:
        epoch = min(parse_checkpoint_number(certificate["checkpoint"], "epoch"), len(chain.certificates))

    record = open_record(certificate, chain.origin, epoch, chain.keys_by_epoch[epoch])
    if record["kind"] in HISTORY_KINDS:
        position = int.from_bytes(compute_hash(get_original_id(record).encode())[:8], "big")
        if position * len(cluster["committees"]) >> 64 != chain.committee_index:
            raise VerificationError(f"committee {chain.committee_index} does not own the claim ID {record['claim_id']!r}")
    return record


def get_original_id(record: Record) -> str:
    claim_id: str = record["claim_id"]
    return claim_id.partition("~")[0]


def list_voter_keys(replicas: list[Replica]) -> dict[int, str]:
    """Return the keys by replica index. A replica with a role does not vote."""
    return {index: replica["verifier_key"] for index, replica in enumerate(replicas) if not replica.get("role")}


def open_record(certificate: Certificate, origin: str, epoch: int, keys: dict[int, str]) -> Record:
    if certificate["version"] != 1:
        raise VerificationError(f"certificate version {certificate['version']} is unknown")
    tree_size, root_hash = verify_checkpoint(certificate["checkpoint"], origin, epoch, tuple(keys.values()))
    encoded_record = base64.b64decode(certificate["record"])
    proof = [base64.b64decode(sibling) for sibling in certificate["inclusion_proof"]]
    if compute_root(encoded_record, certificate["index"], tree_size, proof) != root_hash:
        raise VerificationError(f"the record is not at index {certificate['index']} of the signed tree")
    record: Record = json.loads(encoded_record)
    return record


@functools.lru_cache(maxsize=1024)  # The records of a page share their checkpoint and their epochs.
def verify_checkpoint(checkpoint: str, origin: str, epoch: int, keys: tuple[str, ...]) -> tuple[int, bytes]:
    """Return the tree size and the root hash that a quorum of keys has signed."""
    body, _, signature_block = checkpoint.partition("\n\n")
    # Counting keys instead of signature lines counts each replica once.
    signer_count = sum(any(is_signature_valid(key, body + "\n", line) for line in signature_block.splitlines()) for key in keys)
    quorum = len(keys) - (len(keys) - 1) // 3
    if signer_count < quorum:
        raise VerificationError(f"{signer_count} replicas signed the checkpoint; a quorum is {quorum}")
    signed_origin, tree_size, root_hash, _, epoch_line = body.split("\n")[:5]
    if signed_origin != origin or epoch_line != f"epoch {epoch}":
        raise VerificationError(f"the checkpoint is not of {origin} in epoch {epoch}")
    return int(tree_size), base64.b64decode(root_hash)


def is_signature_valid(verifier_key: str, text: str, signature_line: str) -> bool:
    name, _, encoded_key = verifier_key.split("+", 2)
    prefix = f"— {name} "
    if not signature_line.startswith(prefix):
        return False
    # The key starts with an algorithm byte, and the signature with a 4-byte key ID.
    public_key = Ed25519PublicKey.from_public_bytes(base64.b64decode(encoded_key)[1:])
    try:
        public_key.verify(base64.b64decode(signature_line.removeprefix(prefix))[4:], text.encode())
    except InvalidSignature:
        return False
    return True


def compute_root(record: bytes, index: int, tree_size: int, proof: list[bytes]) -> bytes:
    """Return the root hash that an RFC 6962 inclusion proof leads to."""
    if tree_size == 1 and index == 0 and not proof:
        return compute_hash(b"\x00" + record)
    if tree_size <= 1 or not proof or len(proof[-1]) != hashlib.sha256().digest_size:
        raise VerificationError("the inclusion proof does not fit the index and the tree size")
    left_size = 1 << ((tree_size - 1).bit_length() - 1)
    if index < left_size:
        return compute_hash(b"\x01" + compute_root(record, index, left_size, proof[:-1]) + proof[-1])
    return compute_hash(b"\x01" + proof[-1] + compute_root(record, index - left_size, tree_size - left_size, proof[:-1]))


def compute_hash(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()
