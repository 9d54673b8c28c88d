-- Every transaction locks the single row of this table, so several payers can share a database.
CREATE TABLE feed (
    is_only_row boolean PRIMARY KEY DEFAULT true CHECK (is_only_row),
    cluster_id text NOT NULL,
    feed_cursor text NOT NULL DEFAULT ''
);

-- record_time, sequence, owed_cents and certificate are null if the current log has no payment for a history.
-- min_time and min_sequence are those of the newest record before the feed was read again. No earlier record causes a transfer.
CREATE TABLE histories (
    claim_id text PRIMARY KEY,
    record_time timestamptz,
    sequence bigint,
    owed_cents bigint,
    certificate jsonb,
    paid_cents bigint NOT NULL DEFAULT 0,
    min_time timestamptz NOT NULL DEFAULT '-infinity',
    min_sequence bigint NOT NULL DEFAULT 0
);
CREATE INDEX unsettled_histories ON histories (claim_id) WHERE owed_cents <> paid_cents;

-- Once the payer has caught up, these are the histories whose newest record a restore has lost.
CREATE VIEW discrepancies AS SELECT claim_id, owed_cents, paid_cents FROM histories WHERE coalesce(owed_cents, 0) <> paid_cents;

-- The outbox. transfer_id is the idempotency key for the bank, and negative cents are an overpayment to recover.
CREATE TABLE transfers (
    transfer_id uuid PRIMARY KEY DEFAULT gen_random_uuid(),
    transfer_number bigint GENERATED ALWAYS AS IDENTITY UNIQUE,
    claim_id text NOT NULL REFERENCES histories,
    sequence bigint NOT NULL,
    cents bigint NOT NULL CHECK (cents <> 0),
    certificate jsonb NOT NULL,
    created timestamptz NOT NULL DEFAULT now()
);
