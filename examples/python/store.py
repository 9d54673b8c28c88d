"""The payer's tables. A repeat of a method changes nothing.

Each transaction is one message to the server, which executes and commits it without waiting for the client.
A payer that is paused or cut off therefore never holds a lock.
"""

from collections import Counter
from contextlib import suppress
from pathlib import Path

import psycopg
from psycopg import sql
from psycopg.rows import TupleRow
from psycopg.types.json import Jsonb

from feed import Page

SCHEMA_LOCK_KEY = 0x71756F72617465

CREATE_TABLES = """
SELECT pg_advisory_xact_lock({lock_key});
CREATE SCHEMA IF NOT EXISTS {schema};
{tables}
INSERT INTO feed (cluster_id) VALUES ({cluster_id})"""

# A schema of an earlier release lacks this table.
CREATE_EPOCHS = """
SELECT pg_advisory_xact_lock({lock_key});
CREATE TABLE epochs (origin text, generation integer, epoch integer, certificate jsonb NOT NULL, PRIMARY KEY (origin, generation, epoch))"""

STORE_EPOCHS = """
INSERT INTO epochs SELECT %(origin)s, %(generation)s, %(known_epoch)s + position, certificate
FROM jsonb_array_elements(%(certificates)s) WITH ORDINALITY AS item (certificate, position) ON CONFLICT DO NOTHING"""

# The last condition keeps a replayed certificate from undoing a later one. A restore reuses sequences, so the time comes first.
STORE_PAGE = """
INSERT INTO histories (claim_id, record_time, sequence, owed_cents, certificate)
SELECT DISTINCT ON (claim_id) item.*
FROM feed, jsonb_to_recordset(%(payments)s) AS item (claim_id text, time timestamptz, sequence bigint, total_cents bigint, certificate jsonb)
WHERE feed_cursor = %(cursor)s ORDER BY claim_id, time DESC, sequence DESC
ON CONFLICT (claim_id) DO UPDATE
SET record_time = excluded.record_time, sequence = excluded.sequence, owed_cents = excluded.owed_cents, certificate = excluded.certificate
WHERE histories.sequence IS NULL OR (histories.record_time, histories.sequence) < (excluded.record_time, excluded.sequence);
UPDATE feed SET feed_cursor = %(next_cursor)s WHERE feed_cursor = %(cursor)s"""

WRITE_TRANSFERS = """
WITH written AS (
    INSERT INTO transfers (claim_id, sequence, cents, certificate)
    SELECT claim_id, sequence, owed_cents - paid_cents, certificate FROM feed, histories
    WHERE feed_cursor = %(cursor)s AND owed_cents <> paid_cents AND (record_time, sequence) >= (min_time, min_sequence)
    RETURNING claim_id)
UPDATE histories SET paid_cents = owed_cents WHERE claim_id IN (SELECT claim_id FROM written)"""

RESTART_FEED = """
UPDATE histories SET min_time = record_time, min_sequence = sequence
FROM feed WHERE feed_cursor = %(cursor)s AND (record_time, sequence) > (min_time, min_sequence);
UPDATE histories SET record_time = NULL, sequence = NULL, owed_cents = NULL, certificate = NULL FROM feed WHERE feed_cursor = %(cursor)s;
UPDATE feed SET feed_cursor = '' WHERE feed_cursor = %(cursor)s"""


class WrongClusterError(Exception):
    """The database holds the payments of another cluster."""


class Store:
    def __init__(self, connection: psycopg.Connection[TupleRow], cluster_id: str, *, is_trial: bool) -> None:
        """Create any missing tables. connection must have autocommit."""
        # ClientCursor uses the simple query protocol. In the extended one, the commit waits for a further message.
        self.statement = psycopg.ClientCursor(connection)
        # A trial has its own schema, so nothing that reads real transfers can find its rows.
        schema = sql.Identifier("payer_trial" if is_trial else "payer")
        self.statement.execute(sql.SQL("SET search_path TO {}; SET synchronous_commit TO on").format(schema))
        if self.statement.execute("SELECT to_regclass('feed')").fetchall()[0][0] is None:
            tables = sql.SQL(Path(__file__).with_name("schema.sql").read_text(encoding="utf-8"))
            with suppress(psycopg.errors.DuplicateTable):  # Another payer has just created them.
                self.statement.execute(sql.SQL(CREATE_TABLES).format(lock_key=SCHEMA_LOCK_KEY, schema=schema, tables=tables, cluster_id=cluster_id))
        if self.statement.execute("SELECT to_regclass('epochs')").fetchall()[0][0] is None:
            with suppress(psycopg.errors.DuplicateTable):
                self.statement.execute(sql.SQL(CREATE_EPOCHS).format(lock_key=SCHEMA_LOCK_KEY))
        self.stored_epochs: Counter[tuple[str, int]] = Counter()  # By origin and generation.
        stored_id = self.statement.execute("SELECT cluster_id FROM feed").fetchall()[0][0]
        if stored_id != cluster_id:
            raise WrongClusterError(f"the schema {schema.as_string(connection)} belongs to cluster {stored_id}, not {cluster_id}")

    def read_cursor(self) -> str:
        cursor: str = self.statement.execute("SELECT feed_cursor FROM feed").fetchall()[0][0]
        return cursor

    def store_page(self, previous_cursor: str, page: Page) -> bool:
        """Store page and its cursor. Return False, and change nothing, if another payer has changed the cursor."""
        for (origin, generation), chain in page.chains.items():
            known_epoch = self.stored_epochs[origin, generation]
            if certificates := chain.certificates[known_epoch:]:
                self.run_transaction(STORE_EPOCHS, origin=origin, generation=generation, known_epoch=known_epoch, certificates=Jsonb(certificates))
                self.stored_epochs[origin, generation] += len(certificates)
        payments = Jsonb([vars(payment) for payment in page.payments])
        return self.run_transaction(STORE_PAGE, cursor=previous_cursor, next_cursor=page.cursor, payments=payments) == 1

    def write_transfers(self, complete_cursor: str) -> int:
        """Pay each difference between owed and paid, if complete_cursor is still the cursor. Return the number of transfers."""
        return self.run_transaction(WRITE_TRANSFERS, cursor=complete_cursor)

    def restart_feed(self, invalid_cursor: str) -> None:
        """Forget what is owed. Keep what is paid, and the position of each history's newest record."""
        self.run_transaction(RESTART_FEED, cursor=invalid_cursor)

    def run_transaction(self, statements: str, **parameters: object) -> int:
        """Execute statements with the row of feed locked, and return the row count of the last one."""
        self.statement.execute(f"SELECT FROM feed FOR UPDATE; {statements}", parameters)
        while self.statement.nextset():
            pass
        return self.statement.rowcount
