"""Follows a Quorate payments feed, and writes each transfer to PostgreSQL exactly once."""

import argparse
import itertools
import json
import logging
import sys
import time
import urllib.parse
from pathlib import Path

import psycopg
from psycopg.conninfo import conninfo_to_dict, make_conninfo

from certificate import Cluster, VerificationError
from feed import Feed, GatewayUnavailableError, InvalidCursorError, RequestRefusedError
from store import Store, WrongClusterError

LONG_POLL_SECONDS = 45
RETRY_DELAY_SECONDS = 1
# These select the primary among several hosts, and detect a host that has vanished within 30 s.
CONNECTION_DEFAULTS = "target_session_attrs=read-write connect_timeout=10 keepalives_idle=10 keepalives_interval=5 keepalives_count=4 tcp_user_timeout=30000"

logger = logging.getLogger("payer")


def follow_feed(feed: Feed, store: Store, gateway_url: str, *, stops_at_end: bool) -> None:
    wait_seconds = 0
    while True:
        cursor = store.read_cursor()
        try:
            page = feed.fetch_page(gateway_url, cursor, wait_seconds)
        except InvalidCursorError as error:
            logger.warning("reading the feed again; afterwards, review the rows of the view discrepancies: %s", error)
            store.restart_feed(cursor)
            wait_seconds = 0
            continue
        # After an incomplete page, a later record may have replaced a total.
        if not store.store_page(cursor, page) or not page.is_complete:
            wait_seconds = 0
            continue
        if transfer_count := store.write_transfers(page.cursor):
            logger.info("wrote %d %s", transfer_count, "trial transfers, which are not owed" if feed.is_trial else "transfers")
        if store.read_cursor() != page.cursor:
            wait_seconds = 0  # Another payer has stored a page, and may stop before it writes the transfers.
        elif stops_at_end:
            return
        else:
            wait_seconds = LONG_POLL_SECONDS


def run_payer(feed: Feed, database: str, *, stops_at_end: bool) -> None:
    """Call follow_feed, and after each outage again with the next gateway."""
    connection_string = make_conninfo(CONNECTION_DEFAULTS, **conninfo_to_dict(database))
    for gateway_url in itertools.cycle(feed.gateway_urls):
        try:
            with psycopg.connect(connection_string, autocommit=True) as connection:
                follow_feed(feed, Store(connection, feed.cluster["cluster_id"], is_trial=feed.is_trial), gateway_url, stops_at_end=stops_at_end)
        except (GatewayUnavailableError, psycopg.OperationalError, psycopg.errors.ReadOnlySqlTransaction) as error:
            logger.warning("retrying: %s", error)
            time.sleep(RETRY_DELAY_SECONDS)
        else:
            return


def parse_gateway_url(text: str) -> str:
    url = urllib.parse.urlsplit(text)
    if not (url.scheme == "https" and url.hostname) and not (url.scheme == "http" and url.hostname in ("127.0.0.1", "::1", "localhost")):
        raise argparse.ArgumentTypeError(f"{text!r} must be an https:// URL, or an http:// URL of this machine")
    return text


def run_command() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", type=Path, required=True, help="path of cluster.json")
    parser.add_argument("--gateway", type=parse_gateway_url, action="append", required=True, help="URL of a gateway; repeat it for failover")
    parser.add_argument("--token-file", type=Path, required=True, help="file with a token that has the scope read")
    parser.add_argument("--database", default="", help="PostgreSQL connection string; the default uses the PG* environment variables")
    parser.add_argument("--trial", action="store_true", help="read the trial feed of a simulated cluster into the schema payer_trial")
    parser.add_argument("--once", action="store_true", help="exit at the end of the feed")
    parser.add_argument("--page-size", type=int, default=500, help="records in one request")
    arguments = parser.parse_args()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
    try:
        cluster: Cluster = json.loads(arguments.cluster.read_bytes())
        if cluster["simulated"] != arguments.trial:
            sys.exit("payer: the cluster is real, so omit --trial" if arguments.trial else "payer: the cluster is simulated and owes nothing; pass --trial")
        feed = Feed(cluster, arguments.gateway, arguments.token_file, arguments.trial, arguments.page_size)
        run_payer(feed, arguments.database, stops_at_end=arguments.once)
    except (VerificationError, RequestRefusedError, WrongClusterError, OSError, psycopg.Error) as error:
        sys.exit(f"payer: {error}")
    except KeyboardInterrupt:
        sys.exit(130)


if __name__ == "__main__":
    run_command()
