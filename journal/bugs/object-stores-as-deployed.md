# Archiving failed with common settings of object stores

**Found by** an independent check of 0.4.0, from other projects' reports.

| problem | cause | fix |
| --- | --- | --- |
| A bucket with Object Lock rejected each upload. | Amazon's reference for PutObject requires `Content-MD5` or a checksum header there. | Each upload has `Content-MD5`. |
| A gateway with an `http://` endpoint did not start without certificate authorities. | The client loads them when it is built. | `with_no_system_certificates` for such an endpoint. |
| Objects in a cold storage class stopped all archiving. | Each pass ended at the first of them. | [Each object fails alone.](deleted-requests-stayed-in-the-store.md) |
| The systemd unit made a `file://` archive read-only. | `ProtectSystem=strict`. | It allows `/srv/frostproof`. This was found by reading, and only `systemd-analyze` has checked the change. |

The library's option `with_checksum_algorithm` was the first choice. It sends `x-amz-checksum-*`, which users of Backblaze B2 and Cloudflare R2 have reported as rejected, so it could stop clusters that work today. `Content-MD5` needs a wrapper of 30 lines around the HTTP client.
It ran against SeaweedFS and two mock servers, and not against Amazon.

**Cost.** One MD5 of each uploaded segment.

**Tests.** `upload_has_a_digest_and_deletion_is_no_bulk_call`, `plain_endpoint_needs_no_certificate_authority`, `each_object_fails_alone`.
