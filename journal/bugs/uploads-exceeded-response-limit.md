# Large uploads failed every online build

**Found by** an independent check.

**How it showed.** After 60 members had uploaded their shares of 32,000 new groups, each `manifest build --online` failed with "the body is larger than 134217728 bytes".

**Cause.** A page of `/v1/uploads` was bounded only by its count of signers.

**Fix.** A page ends with the upload that reaches 8 MiB. The clients already follow short pages.

**Cost.** One more call for each 8 MiB.

**Test.** `page_of_uploads_ends_at_a_size_limit`.
