# Bulk requests took the gateway's wait slots from live ones

**Found by** a run of 500 live and 1,000 bulk claims a second through HTTP/1.1, on 13 machines that decided about 1,000.

**Symptom.** 17% of the live claims got `429`, while 630 bulk claims a second were admitted.

**Cause.** Both kinds shared the slots for waiting requests, and a bulk request holds its slot while it waits in the client. With 20,000 descriptors there are 15,708 slots,
and the requests in flight peaked at 15,710 to 15,714 in three samples. The nodes' headroom was a wrong guess: a node limits clients only while its admission queue is long, and that held at most a few hundred claims. `61b2c117` shares the slots too.

**Fix.** A bulk request gets a slot only while a quarter of all slots are free.

**Cost.** A file alone can keep a quarter fewer requests waiting over HTTP/1.1.

**Test.** `TestBulkSubmissionsLeaveWaitSlotsToLiveOnes`.
