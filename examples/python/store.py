"""The payer's tables. Each method is one transaction, and a repeat of it changes nothing."""

from pathlib import Path

import psycopg
from psycopg import sql
from psycopg.rows import TupleRow
from psycopg.types.json import Jsonb

from feed import Page

SCHEMA_LOCK_KEY = 0x71756F72617465

# The condition keeps a replayed certificate from undoing a later one. A restore reuses sequences, so the time comes first.
STORE_PAYMENT = """
INSERT INTO histories (claim_id, record_time, sequence, owed_cents, certificate) VALUES (%s, %s, %s, %s, %s)
ON CONFLICT (claim_id) DO UPDATE
SET record_time = excluded.record_time, sequence = excluded.sequence, owed_cents = excluded.owed_cents, certificate = excluded.certificate
WHERE histories.sequence IS NULL OR (histories.record_time, histories.sequence) < (excluded.record_time, excluded.sequence)"""

WRITE_TRANSFERS = """
WITH written AS (
    INSERT INTO transfers (claim_id, sequence, cents, certificate)
    SELECT claim_id, sequence, owed_cents - paid_cents, certificate FROM histories
    WHERE owed_cents <> paid_cents AND (record_time, sequence) >= (min_time, min_sequence)
    RETURNING claim_id)
UPDATE histories SET paid_cents = owed_cents WHERE claim_id IN (SELECT claim_id FROM written)"""

RAISE_MINIMUMS = "UPDATE histories SET min_time = record_time, min_sequence = sequence WHERE (record_time, sequence) > (min_time, min_sequence)"


class WrongClusterError(Exception):
    """The database holds the payments of another cluster."""


class Store:
    def __init__(self, connection: psycopg.Connection[TupleRow], cluster_id: str, *, is_trial: bool) -> None:
        """Create any missing tables. connection must have autocommit."""
        self.connection = connection
        # A trial has its own schema, so nothing that reads real transfers can find its rows.
        schema = sql.Identifier("payer_trial" if is_trial else "payer")
        connection.execute(sql.SQL("SET search_path TO {}").format(schema))
        connection.execute("SET synchronous_commit TO on")
        # A payer that is paused or cut off must not keep its lock from the others.
        connection.execute("SET idle_in_transaction_session_timeout TO '30s'")
        with connection.transaction():
            connection.execute("SELECT pg_advisory_xact_lock(%s)", [SCHEMA_LOCK_KEY])
            if connection.execute("SELECT to_regclass('feed')").fetchall()[0][0] is None:
                connection.execute(sql.SQL("CREATE SCHEMA IF NOT EXISTS {}").format(schema))
                connection.execute(Path(__file__).with_name("schema.sql").read_bytes())
                connection.execute("INSERT INTO feed (cluster_id) VALUES (%s)", [cluster_id])
        stored_id = connection.execute("SELECT cluster_id FROM feed").fetchall()[0][0]
        if stored_id != cluster_id:
            raise WrongClusterError(f"the schema {schema.as_string(connection)} belongs to cluster {stored_id}, not {cluster_id}")

    def lock_cursor(self) -> str:
        """Return the feed's cursor, which no other payer can change before the current transaction ends."""
        cursor: str = self.connection.execute("SELECT feed_cursor FROM feed FOR UPDATE").fetchall()[0][0]
        return cursor

    def apply_page(self, previous_cursor: str, page: Page) -> int | None:
        """Store page, and pay each difference between owed and paid. Return the number of transfers, or None if the next page must be read first."""
        with self.connection.transaction(), self.connection.cursor() as statement:
            if self.lock_cursor() != previous_cursor:
                return None  # Another payer has advanced the cursor.
            statement.executemany(
                STORE_PAYMENT, [(item.claim_id, item.time, item.sequence, item.total_cents, Jsonb(item.certificate)) for item in page.payments]
            )
            statement.execute("UPDATE feed SET feed_cursor = %s", [page.cursor])
            if not page.is_complete:
                return None  # A later record may have replaced a total.
            return self.connection.execute(WRITE_TRANSFERS).rowcount

    def restart_feed(self, invalid_cursor: str) -> None:
        """Forget what is owed. Keep what is paid, and the position of each history's newest record."""
        with self.connection.transaction():
            if self.lock_cursor() == invalid_cursor:
                self.connection.execute(RAISE_MINIMUMS)
                self.connection.execute("UPDATE histories SET record_time = NULL, sequence = NULL, owed_cents = NULL, certificate = NULL")
                self.connection.execute("UPDATE feed SET feed_cursor = ''")
