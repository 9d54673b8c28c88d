# An export with the time offset +24:00 got 500

**Found by** an independent model tester of the gateway.

**Symptom.** `/v1/export?since=2027-01-01T00:00:00+24:00` was answered with `500 internal`.

**Cause.** Go parses that offset, but does not encode it in the response.

**Fix.** A time that cannot be encoded gets `400 invalid_parameter`.

**Cost.** None.

**Test.** `TestExposedTLSKeyAndInvalidTimeOffsetAreRefused` in `internal/gateway`.
