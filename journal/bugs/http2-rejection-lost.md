# curl lost early rejections over HTTP/2

**Found by** an independent model's check of the API.

**How it showed.** With an expired token, curl reported a framing error in place of the 401, and the documented loop never ended.

**Cause.** Dropping an unread request body resets its stream directly after the response. RFC 9113 allows that, but curl 7.88 then discards the response.

**Fix.** The gateway answers at once, and discards the rest of the body until it ends, stalls for 5 s or has taken 120 s.

**Test.** `early_rejection_over_http2_does_not_reset_the_upload`.
