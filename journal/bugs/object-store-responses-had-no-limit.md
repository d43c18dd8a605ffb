# An object store's errors and listings were read without a limit

**Found by** an independent check, by reading.

**How it showed.** A response of 9 MiB with status 403 was read whole, and became the text of the error. Any size would have been.

**Cause.** `object_store` collects every body but an object's.

**Fix.** The gateway's HTTP connector limits a page of a listing to 8 MiB, and every other body but an object's to 256 KiB. A longer one counts as an outage.

**Still so.** A server that invents segment names without end makes a listing grow by a few bytes for each.

**Test.** `only_an_object_may_have_a_large_response`.
