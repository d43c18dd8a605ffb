# `manifest publish` reported a refusal for an edition that was in effect

**Found by** an independent model's check of disk faults.

**How it showed.** One gateway pinned the edition's registry key, loaded it, and answered 503 for lack of a majority. The client repeated the call at another gateway,
and printed only its 400. An operator who corrects such an edition would reuse its serial.

**Cause.** The client tracked attempts with an unknown outcome only for submissions.

**Fix.** It tracks them for a publication too. Any final error after such an attempt becomes `Error::Timeout`, which names both results.

**Cost.** An edition that every gateway refuses is reported as unknown, with the refusal's cause, if an earlier attempt got a 5xx or no answer.

**Test.** `refusal_is_not_final_if_an_earlier_attempt_may_have_published_the_edition`.
