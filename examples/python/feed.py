"""Reads the payments feed of a gateway, and believes only what each item's certificate proves."""

import http.client
import json
import urllib.parse
from collections import Counter
from contextlib import closing
from dataclasses import dataclass, field
from http import HTTPStatus
from pathlib import Path
from typing import Any

from certificate import Certificate, Cluster, EpochChain, Record, VerificationError, get_original_id, parse_checkpoint_number, verify_certificate

RESPONSE_TIMEOUT_SECONDS = 90
# A rotation replaces the token file and each gateway's tokens at different times, so one refusal is not final.
MAX_REFUSAL_COUNT = 5
REFUSAL_STATUSES = (HTTPStatus.BAD_REQUEST, HTTPStatus.UNAUTHORIZED, HTTPStatus.FORBIDDEN, HTTPStatus.NOT_FOUND)


@dataclass(frozen=True)
class Payment:
    """From sequence on, the history of claim_id is owed total_cents in all. time is that of the record."""

    claim_id: str
    time: str
    sequence: int
    total_cents: int
    certificate: Certificate


@dataclass(frozen=True)
class Page:
    payments: list[Payment]
    cursor: str
    is_complete: bool
    chains: dict[tuple[str, int], EpochChain]  # The epochs that the certificates omit, by origin and generation.


class GatewayUnavailableError(Exception):
    """The request can be repeated, on any gateway."""


class InvalidCursorError(Exception):
    """The log lacks the records before the cursor, as after a restore."""


class RequestRefusedError(Exception):
    """The token or the parameters of the request are wrong."""


@dataclass(frozen=True)
class Feed:
    cluster: Cluster
    gateway_urls: list[str]
    token_path: Path
    is_trial: bool
    page_size: int
    refusal_counts: Counter[str] = field(default_factory=Counter)  # Consecutive refusals, by gateway URL.
    chains: dict[tuple[str, int], EpochChain] = field(default_factory=dict)

    def fetch_page(self, gateway_url: str, cursor: str, wait_seconds: int) -> Page:
        """Raise RequestRefusedError only if every gateway has refused its last MAX_REFUSAL_COUNT requests."""
        path, list_name = ("/v1/trial/payments", "trial_payments") if self.is_trial else ("/v1/payments", "payments")
        parameters = {"limit": str(self.page_size), "wait": f"{wait_seconds}s"} | ({"after": cursor} if cursor else {})
        refusal_count = self.refusal_counts.pop(gateway_url, 0)
        try:
            page, omits_epochs = self.send_request(gateway_url, f"{path}?{urllib.parse.urlencode(parameters)}")
        except RequestRefusedError as error:
            self.refusal_counts[gateway_url] = refusal_count + 1
            if all(self.refusal_counts[url] >= MAX_REFUSAL_COUNT for url in self.gateway_urls):
                raise
            raise GatewayUnavailableError(error) from error
        try:
            payments = [self.verify_item(item, self.fetch_epochs(gateway_url, item["certificate"]) if omits_epochs else None) for item in page[list_name]]
            return Page(payments, page["cursor"], page["complete"], self.chains)
        except (LookupError, TypeError, ValueError, AttributeError) as error:
            raise VerificationError(f"{gateway_url} sent a malformed page: {error!r}") from error

    def fetch_epochs(self, gateway_url: str, certificate: Certificate) -> EpochChain:
        """Return a chain that reaches the epoch of certificate. An accepted loss can void epochs, so each generation has its own."""
        checkpoint = certificate["checkpoint"]
        chain, generation = EpochChain(self.cluster, checkpoint), parse_checkpoint_number(checkpoint, "generation")
        chain = self.chains.setdefault((chain.origin, generation), chain)
        while len(chain.certificates) < parse_checkpoint_number(checkpoint, "epoch"):
            try:
                page, _ = self.send_request(gateway_url, f"/v1/epochs?committee={chain.committee_index}&after={len(chain.certificates)}")
            except RequestRefusedError as error:
                raise GatewayUnavailableError(error) from error
            if page["generation"] != generation or not page["certificates"]:
                raise GatewayUnavailableError(f"{gateway_url} lacks epoch {len(chain.certificates) + 1} of generation {generation}")
            chain.append_epochs(page["certificates"])
        return chain

    def send_request(self, gateway_url: str, target: str) -> tuple[dict[str, Any], bool]:
        """Return the response, and whether its certificates omit their epochs."""
        url = urllib.parse.urlsplit(gateway_url)
        connection_type = http.client.HTTPSConnection if url.scheme == "https" else http.client.HTTPConnection
        try:
            # The file is read for each request, so another program can renew the token.
            headers = {"Authorization": f"Bearer {self.token_path.read_text(encoding='utf-8-sig').strip()}", "Prefer": "omit-epochs"}
        except OSError as error:
            raise RequestRefusedError(error) from error
        try:
            with closing(connection_type(url.netloc, timeout=RESPONSE_TIMEOUT_SECONDS)) as connection:
                connection.request("GET", url.path.rstrip("/") + target, headers=headers)
                response = connection.getresponse()
                body = response.read()
        except (OSError, http.client.HTTPException) as error:
            raise GatewayUnavailableError(f"{gateway_url}: {error!r}") from error
        document = parse_json_object(body)
        if response.status == HTTPStatus.OK and document:
            return document, response.getheader("Preference-Applied") == "omit-epochs"
        message = f"{gateway_url} answered {response.status}: {body[:500].decode(errors='replace').strip()!r}"
        if response.status == HTTPStatus.BAD_REQUEST and document.get("code") == "invalid_cursor":
            raise InvalidCursorError(message)
        if response.status in REFUSAL_STATUSES and document.get("code") not in (None, "client_key_revoked"):
            raise RequestRefusedError(message)
        raise GatewayUnavailableError(message)  # This includes a gateway whose own key is revoked, and any page of a proxy.

    def verify_item(self, item: dict[str, Any], chain: EpochChain | None) -> Payment:
        record = verify_certificate(self.cluster, item["certificate"], chain)
        if record.get("simulated", False) != self.is_trial:
            raise VerificationError(f"the record of {record['claim_id']!r} is {'real' if self.is_trial else 'simulated'}, unlike its feed")
        time = record.get("time", "-infinity")  # The records of the first format have no time.
        payment = Payment(get_original_id(record), time, record["sequence"], get_total_cents(record), item["certificate"])
        stated = (item["claim_id"], item["sequence"], item["trial_cents" if self.is_trial else "owed_cents"])
        if stated != (payment.claim_id, payment.sequence, payment.total_cents):
            raise VerificationError(f"the item {stated} does not follow from its certified record")
        return payment


def parse_json_object(body: bytes) -> dict[str, Any]:
    """Return an empty dictionary if body is not a JSON object."""
    try:
        document = json.loads(body)
    except ValueError:
        return {}
    return document if isinstance(document, dict) else {}


def get_total_cents(record: Record) -> int:
    """Return the total that record sets, as docs/reference/records.md defines it."""
    if record["kind"] in ("decision", "finalization", "resolution") and not record.get("hold"):
        if record.get("verdict") == "deny":
            return 0
        if record.get("verdict") == "approve" and "payout_cents" in record:
            return int(record["payout_cents"])
    raise VerificationError(f"the {record['kind']} record of {record['claim_id']!r} sets no total")
