# Alert rules for one deployment. `promtool test rules alerts-test.yml` tests them.
groups:
  - name: frostproof-registry
    rules:
      # A gateway that is not ready may hold an old or an empty state, so no rule takes the cluster's gauges from it.
      - alert: FrostproofOldPendingRequest
        expr: max(frostproof_gateway_oldest_pending_age_seconds unless on (instance) frostproof_gateway_ready == 0) > 60
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "A request has been pending for over a minute"
          description: "frostproof requests --state pending gives the cause for each request."
      - alert: FrostproofGroupCannotSign
        expr: max(frostproof_gateway_groups{spare_members="negative"} unless on (instance) frostproof_gateway_ready == 0) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} groups have fewer available members than their threshold"
          description: "{{ range query \"max by (group, member) (frostproof_gateway_weakest_group_spare_members) < 0\" | sortByLabel \"member\" | sortByLabel \"group\" }}{{ .Labels.group }} lacks {{ .Labels.member }}. {{ end }}frostproof groups GROUP shows why; contact the members' organizations. If too many are excluded, create a new group and retire this one."
      - alert: FrostproofGroupLowOnSpareMembers
        expr: max(sum by (instance) (frostproof_gateway_groups{spare_members=~"0|1|2"} unless on (instance) frostproof_gateway_ready == 0)) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} groups have at most two spare members"
          description: "{{ range query \"max by (group, member) (frostproof_gateway_weakest_group_spare_members) <= 2\" | sortByLabel \"member\" | sortByLabel \"group\" }}{{ .Labels.group }} lacks {{ .Labels.member }}. {{ end }}Contact the members that are offline, or plan a new group if they are excluded."
      - alert: FrostproofGatewayDown
        expr: max(frostproof_gateway_offline_gateways unless on (instance) frostproof_gateway_ready == 0) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} gateways are down or cut off from the leader"
          description: "frostproof status names them. Restart or replace them before another fails."
      - alert: FrostproofNoLeader
        expr: max(frostproof_gateway_is_leader) == 0 or max(up{job="frostproof-gateway"}) == 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "No gateway leads"
          description: "No request is accepted or signed. Start or replace the gateways that are down."
      - alert: FrostproofBootGateWaiting
        expr: frostproof_gateway_boot_gate_open == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has not joined the cluster"
          description: "/readyz on its API port names what it waits for."
      - alert: FrostproofGatewayNotReady
        expr: frostproof_gateway_ready == 0 and frostproof_gateway_boot_gate_open == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has joined the cluster but cannot serve"
          description: "It is cut off from the leader, is much slower than the others, has a blocked disk, waits for a repair, or cannot run the committed edition. /readyz on its API port says which."
      - alert: FrostproofNoCoordinator
        expr: frostproof_gateway_connected_coordinators == 0 and frostproof_gateway_is_leader == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The leader has no coordinator"
          description: "Requests are accepted and stay pending. Start a coordinator that is not banned."
      - alert: FrostproofDiskLow
        expr: >-
          frostproof_gateway_disk_free_bytes < 2 * frostproof_gateway_disk_min_free_bytes
          or predict_linear(frostproof_gateway_disk_free_bytes[6h], 2 * 86400) < frostproof_gateway_disk_min_free_bytes
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is running out of disk space"
          description: "Grow the file system, or set a period with frostproof retention."
      - alert: FrostproofDiskFull
        expr: frostproof_gateway_disk_free_bytes < frostproof_gateway_disk_min_free_bytes
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} rejects new requests for lack of disk space"
          description: "Grow the file system, or delete files outside data_dir. While a majority has over half of min_free_disk_bytes, you can also set a period with frostproof retention."
      - alert: FrostproofDamagedValues
        expr: frostproof_gateway_damaged_values > 0 or frostproof_gateway_damaged_segment_files > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} stores damaged requests that no peer has supplied"
          description: "Connect a gateway that has them, or run `frostproof gateway repair` with a backup."
      - alert: FrostproofArchiveBacklog
        expr: increase(frostproof_gateway_archive_failures_total[10m]) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot list, write or delete in its object store"
          description: "Its log names the cause. Meanwhile segments may collect on its disk, and deleted requests stay in the store."
      - alert: FrostproofRequestsRejected
        expr: sum(rate(frostproof_http_rejected_requests_total{status=~"429|503"}[5m])) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Gateways keep rejecting requests with 429 or 503"
          description: "For 429, check the pending requests against the limits in http.admission. The body of a 503 names its cause."
      # A replaced gateway counts up from 0, so the next two alerts compare the maximum with its own past.
      - record: frostproof:gateway_exclusions:max
        expr: max(frostproof_gateway_exclusions unless on (instance) frostproof_gateway_ready == 0)
      - record: frostproof:gateway_banned_coordinators:max
        expr: max(frostproof_gateway_banned_coordinators unless on (instance) frostproof_gateway_ready == 0)
      - alert: FrostproofMemberExcluded
        expr: frostproof:gateway_exclusions:max > min_over_time(frostproof:gateway_exclusions:max[1h])
        labels: {severity: warning}
        annotations:
          summary: "A member was excluded in the last hour"
          description: "{{ range query \"max by (group, member) (frostproof_gateway_exclusion_timestamp_seconds) > time() - 3600\" | sortByLabel \"member\" | sortByLabel \"group\" }}{{ .Labels.group }} has excluded {{ .Labels.member }}. {{ end }}Download the evidence from the console, and tell the member's organization."
      - alert: FrostproofCoordinatorBanned
        expr: frostproof:gateway_banned_coordinators:max > min_over_time(frostproof:gateway_banned_coordinators:max[1d])
        labels: {severity: critical}
        annotations:
          summary: "A coordinator was banned in the last day"
          description: "{{ range query \"max by (coordinator) (frostproof_gateway_ban_timestamp_seconds > 0) > time() - 86400\" | sortByLabel \"coordinator\" }}{{ .Labels.coordinator }} is banned. {{ end }}Treat its machine and key as compromised. Retire it and add one with a new key."
      - alert: FrostproofClockOffset
        expr: abs(frostproof_gateway_clock_offset_seconds) > 10 and frostproof_gateway_ready == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The wall clock of {{ $labels.instance }} differs from the leader's"
          description: "Synchronize the clocks. If every follower reports it, the leader's is wrong. A wrong clock ends tokens early."
      - alert: FrostproofManifestMismatch
        expr: >-
          max(frostproof_gateway_manifest_serial unless on (instance) frostproof_gateway_ready == 0)
          != min(frostproof_gateway_manifest_serial unless on (instance) frostproof_gateway_ready == 0)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Gateways run different editions of the manifest"
          description: "Look for 'reload refused' or 'does not run the committed serial' in their logs."
  - name: frostproof-nodes
    rules:
      - alert: FrostproofNodeDown
        expr: up{job=~"frostproof-.+"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} of {{ $labels.job }} is down"
          description: "While a gateway is down, another that restarts cannot rejoin. Restart or replace it first."
  - name: frostproof-signing-organization
    rules:
      - alert: FrostproofSignerAccused
        expr: frostproof_signer_accused_groups > 0 or frostproof_signer_excluded_groups > 0
        labels: {severity: critical}
        annotations:
          summary: "The operator key of {{ $labels.instance }} signed an invalid share"
          description: "Treat the key as compromised. The proof is in the evidence directory of data_dir."
      - alert: FrostproofSignerNotReady
        expr: frostproof_signer_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot sign"
          description: "It has no link to the gateway leader or to a coordinator, or it cannot write its audit log."
      - alert: FrostproofSignerAuditLogFailing
        expr: increase(frostproof_signer_audit_log_errors_total[5m]) > 0 or frostproof_signer_audit_log_available == 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} cannot write its audit log"
          description: "It declines every round until the disk accepts writes."
      - alert: FrostproofSignerDiskLow
        expr: frostproof_signer_disk_low == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} is below limits.min_free_disk_bytes"
          description: "It declines coordinators that write a disproportionate part of its audit log. Move the oldest segments away."
