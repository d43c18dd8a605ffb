# Each rule is silent after 40 healthy minutes, and fires after 40 faulty ones.
rule_files: [alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'frostproof_gateway_oldest_pending_age_seconds{instance="a"}', values: 5x40 90x40}
    alert_rule_test: [{eval_time: 40m, alertname: FrostproofOldPendingRequest}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="FrostproofOldPendingRequest",alertstate="firing"})
        eval_time: 80m
        exp_samples: [{value: 1}]
  - interval: 1m
    input_series:
      - {series: 'frostproof_gateway_groups{instance="a",spare_members="negative"}', values: 0x40 1x40}
    alert_rule_test: [{eval_time: 40m, alertname: FrostproofGroupCannotSign}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="FrostproofGroupCannotSign",alertstate="firing"})
        eval_time: 80m
        exp_samples: [{value: 1}]
  - interval: 1m
    input_series:
      - {series: 'frostproof_gateway_groups{instance="a",spare_members="2"}', values: 0x40 1x40}
      - {series: 'frostproof_gateway_groups{instance="a",spare_members="3"}', values: 7x40 6x40}
    alert_rule_test: [{eval_time: 40m, alertname: FrostproofGroupLowOnSpareMembers}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="FrostproofGroupLowOnSpareMembers",alertstate="firing"})
        eval_time: 80m
        exp_samples: [{value: 1}]
  - interval: 1m
    input_series:
      - {series: 'frostproof_gateway_is_leader{instance="a"}', values: 1x40 0x40}
      - {series: 'frostproof_gateway_is_leader{instance="b"}', values: 0x40 0x40}
    alert_rule_test: [{eval_time: 40m, alertname: FrostproofNoLeader}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="FrostproofNoLeader",alertstate="firing"})
        eval_time: 80m
        exp_samples: [{value: 1}]
  - interval: 1m
    input_series:
      - {series: 'frostproof_gateway_boot_gate_open{instance="a"}', values: 1x40 0x40}
    alert_rule_test: [{eval_time: 40m, alertname: FrostproofBootGateWaiting}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="FrostproofBootGateWaiting",alertstate="firing"})
        eval_time: 80m
        exp_samples: [{value: 1}]
  - interval: 1m
    input_series:
      - {series: 'frostproof_gateway_connected_coordinators{instance="a"}', values: 2x40 0x40}
      - {series: 'frostproof_gateway_is_leader{instance="a"}', values: 1x40 1x40}
    alert_rule_test: [{eval_time: 40m, alertname: FrostproofNoCoordinator}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="FrostproofNoCoordinator",alertstate="firing"})
        eval_time: 80m
        exp_samples: [{value: 1}]
  - interval: 1m
    input_series:
      - {series: 'frostproof_gateway_disk_free_bytes{instance="a"}', values: 1000x40 15x40}
      - {series: 'frostproof_gateway_disk_min_free_bytes{instance="a"}', values: 10x40 10x40}
    alert_rule_test: [{eval_time: 40m, alertname: FrostproofDiskLow}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="FrostproofDiskLow",alertstate="firing"})
        eval_time: 80m
        exp_samples: [{value: 1}]
  - interval: 1m
    input_series:
      - {series: 'frostproof_gateway_disk_free_bytes{instance="a"}', values: 15x40 9x40}
      - {series: 'frostproof_gateway_disk_min_free_bytes{instance="a"}', values: 10x40 10x40}
    alert_rule_test: [{eval_time: 40m, alertname: FrostproofDiskFull}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="FrostproofDiskFull",alertstate="firing"})
        eval_time: 80m
        exp_samples: [{value: 1}]
  - interval: 1m
    input_series:
      - {series: 'frostproof_http_rejected_requests_total{status="429"}', values: 3x40 4+5x40}
      - {series: 'frostproof_http_rejected_requests_total{status="400"}', values: 0+1x40 41+1x40}
    alert_rule_test: [{eval_time: 40m, alertname: FrostproofRequestsRejected}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="FrostproofRequestsRejected",alertstate="firing"})
        eval_time: 80m
        exp_samples: [{value: 1}]
  - interval: 1m
    input_series:
      - {series: 'frostproof_gateway_exclusions{instance="a"}', values: 3x40 4x40}
      - {series: 'frostproof_gateway_exclusions{instance="replaced"}', values: 3x10 0 3x28 4x40}
    alert_rule_test: [{eval_time: 40m, alertname: FrostproofMemberExcluded}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="FrostproofMemberExcluded",alertstate="firing"})
        eval_time: 80m
        exp_samples: [{value: 1}]
  - interval: 1m
    input_series:
      - {series: 'frostproof_gateway_banned_coordinators{instance="a"}', values: 0x40 1x40}
    alert_rule_test: [{eval_time: 40m, alertname: FrostproofCoordinatorBanned}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="FrostproofCoordinatorBanned",alertstate="firing"})
        eval_time: 80m
        exp_samples: [{value: 1}]
  - interval: 1m
    input_series:
      - {series: 'frostproof_gateway_manifest_serial{instance="a"}', values: 1x40 2x40}
      - {series: 'frostproof_gateway_manifest_serial{instance="b"}', values: 1x40 1x40}
    alert_rule_test: [{eval_time: 40m, alertname: FrostproofManifestMismatch}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="FrostproofManifestMismatch",alertstate="firing"})
        eval_time: 80m
        exp_samples: [{value: 1}]
  - interval: 1m
    input_series:
      - {series: 'up{job="frostproof-gateway"}', values: 1x40 0x40}
      - {series: 'up{job="other"}', values: 0x40 0x40}
    alert_rule_test: [{eval_time: 40m, alertname: FrostproofNodeDown}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="FrostproofNodeDown",alertstate="firing"})
        eval_time: 80m
        exp_samples: [{value: 1}]
  - interval: 1m
    input_series:
      - {series: 'frostproof_signer_accused_groups{instance="a"}', values: 0x40 1x40}
    alert_rule_test: [{eval_time: 40m, alertname: FrostproofSignerAccused}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="FrostproofSignerAccused",alertstate="firing"})
        eval_time: 80m
        exp_samples: [{value: 1}]
  - interval: 1m
    input_series:
      - {series: 'frostproof_signer_ready{instance="a"}', values: 1x40 0x40}
    alert_rule_test: [{eval_time: 40m, alertname: FrostproofSignerNotReady}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="FrostproofSignerNotReady",alertstate="firing"})
        eval_time: 80m
        exp_samples: [{value: 1}]
  - interval: 1m
    input_series:
      - {series: 'frostproof_signer_disk_low{instance="a"}', values: 0x40 1x40}
    alert_rule_test: [{eval_time: 40m, alertname: FrostproofSignerDiskLow}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="FrostproofSignerDiskLow",alertstate="firing"})
        eval_time: 80m
        exp_samples: [{value: 1}]
  - interval: 1m
    input_series:
      - {series: 'frostproof_signer_audit_log_errors_total{instance="a"}', values: 0x40 1+1x40}
    alert_rule_test: [{eval_time: 40m, alertname: FrostproofSignerAuditLogFailing}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="FrostproofSignerAuditLogFailing",alertstate="firing"})
        eval_time: 80m
        exp_samples: [{value: 1}]
  - interval: 1m
    input_series:
      - {series: 'frostproof_gateway_ready{instance="a"}', values: 1x40 0x40}
      - {series: 'frostproof_gateway_boot_gate_open{instance="a"}', values: 1x81}
    alert_rule_test: [{eval_time: 40m, alertname: FrostproofGatewayNotReady}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="FrostproofGatewayNotReady",alertstate="firing"})
        eval_time: 80m
        exp_samples: [{value: 1}]
  - interval: 1m
    input_series:
      - {series: 'frostproof_gateway_offline_gateways{instance="a"}', values: 0x40 1x40}
    alert_rule_test: [{eval_time: 40m, alertname: FrostproofGatewayDown}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="FrostproofGatewayDown",alertstate="firing"})
        eval_time: 80m
        exp_samples: [{value: 1}]
  # Gateway b catches up, and so applies old ticks.
  - interval: 1m
    input_series:
      - {series: 'frostproof_gateway_clock_offset_seconds{instance="a"}', values: 0x40 -60x40}
      - {series: 'frostproof_gateway_clock_offset_seconds{instance="b"}', values: 3600x80}
      - {series: 'frostproof_gateway_ready{instance="a"}', values: 1x80}
      - {series: 'frostproof_gateway_ready{instance="b"}', values: 0x80}
    alert_rule_test: [{eval_time: 40m, alertname: FrostproofClockOffset}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="FrostproofClockOffset",alertstate="firing"})
        eval_time: 80m
        exp_samples: [{value: 1}]
  # No gateway is scraped. A signing organization, which has no such job, gets no alert.
  - interval: 1m
    input_series:
      - {series: 'up{instance="a",job="frostproof-gateway"}', values: _x20 1x20 0x40}
      - {series: 'up{instance="b",job="frostproof-gateway"}', values: _x20 0x60}
      - {series: 'up{instance="c",job="frostproof-signer"}', values: 0x80}
    alert_rule_test: [{eval_time: 10m, alertname: FrostproofNoLeader}, {eval_time: 40m, alertname: FrostproofNoLeader}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="FrostproofNoLeader",alertstate="firing"})
        eval_time: 80m
        exp_samples: [{value: 1}]
  # Gateway b is cut off, and still holds a request as pending.
  - interval: 1m
    input_series:
      - {series: 'frostproof_gateway_oldest_pending_age_seconds{instance="a"}', values: 0x40 90x40}
      - {series: 'frostproof_gateway_oldest_pending_age_seconds{instance="b"}', values: 0+60x80}
      - {series: 'frostproof_gateway_ready{instance="a"}', values: 1x80}
      - {series: 'frostproof_gateway_ready{instance="b"}', values: 0x80}
    alert_rule_test: [{eval_time: 40m, alertname: FrostproofOldPendingRequest}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="FrostproofOldPendingRequest",alertstate="firing"})
        eval_time: 80m
        exp_samples: [{value: 1}]
  # After an outage, the empty gateway b runs alone for 20 minutes. The ban and the exclusion are old.
  - interval: 1m
    input_series:
      - {series: 'frostproof_gateway_ready{instance="a"}', values: 1x9 stale _x28 1x20}
      - {series: 'frostproof_gateway_banned_coordinators{instance="a"}', values: 1x9 stale _x28 1x20}
      - {series: 'frostproof_gateway_exclusions{instance="a"}', values: 3x9 stale _x28 3x20}
      - {series: 'frostproof_gateway_ready{instance="b"}', values: _x19 0x19 1x20}
      - {series: 'frostproof_gateway_banned_coordinators{instance="b"}', values: _x19 0x19 1x20}
      - {series: 'frostproof_gateway_exclusions{instance="b"}', values: _x19 0x19 3x20}
    alert_rule_test:
      - {eval_time: 50m, alertname: FrostproofCoordinatorBanned}
      - {eval_time: 50m, alertname: FrostproofMemberExcluded}
  # Alerts name the group and the member.
  - interval: 1m
    input_series:
      - {series: 'frostproof_gateway_groups{instance="a",spare_members="negative"}', values: 1x80}
      - {series: 'frostproof_gateway_groups{instance="a",spare_members="2"}', values: 1x80}
      - {series: 'frostproof_gateway_weakest_group_spare_members{instance="a",group="npm",member="signer-1"}', values: -1x80}
      - {series: 'frostproof_gateway_weakest_group_spare_members{instance="a",group="pypi",member="signer-2"}', values: 2x80}
      - {series: 'frostproof_gateway_weakest_group_spare_members{instance="a",group="rpm",member="signer-2"}', values: 4x80}
      - {series: 'frostproof_gateway_exclusions{instance="a"}', values: 1x69 2x10}
      - {series: 'frostproof_gateway_exclusion_timestamp_seconds{instance="a",group="rpm",member="signer-2"}', values: 1x80}
      - {series: 'frostproof_gateway_exclusion_timestamp_seconds{instance="a",group="npm",member="signer-1"}', values: _x70 4200x10}
      - {series: 'frostproof_gateway_banned_coordinators{instance="a"}', values: 0x69 1x10}
      - {series: 'frostproof_gateway_ban_timestamp_seconds{instance="a",coordinator="east"}', values: 0x69 4200x10}
      - {series: 'frostproof_gateway_ban_timestamp_seconds{instance="a",coordinator="west"}', values: 0x80}
    alert_rule_test:
      - eval_time: 80m
        alertname: FrostproofGroupCannotSign
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "1 groups have fewer available members than their threshold"
              description: "npm lacks signer-1. frostproof groups GROUP shows why; contact the members' organizations. If too many are excluded, create a new group and retire this one."
      - eval_time: 80m
        alertname: FrostproofGroupLowOnSpareMembers
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "1 groups have at most two spare members"
              description: "npm lacks signer-1. pypi lacks signer-2. Contact the members that are offline, or plan a new group if they are excluded."
      - eval_time: 80m
        alertname: FrostproofMemberExcluded
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: "A member was excluded in the last hour"
              description: "npm has excluded signer-1. Download the evidence from the console, and tell the member's organization."
      - eval_time: 80m
        alertname: FrostproofCoordinatorBanned
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: "A coordinator was banned in the last day"
              description: "east is banned. Treat its machine and key as compromised. Retire it and add one with a new key."
  # Gateway b is not ready, and has an old view of everything.
  - interval: 1m
    input_series:
      - {series: 'frostproof_gateway_ready{instance="a"}', values: 1x40}
      - {series: 'frostproof_gateway_manifest_serial{instance="a"}', values: 2x40}
      - {series: 'frostproof_gateway_ready{instance="b"}', values: 0x40}
      - {series: 'frostproof_gateway_manifest_serial{instance="b"}', values: 1x40}
      - {series: 'frostproof_gateway_groups{instance="b",spare_members="negative"}', values: 1x40}
      - {series: 'frostproof_gateway_groups{instance="b",spare_members="2"}', values: 1x40}
      - {series: 'frostproof_gateway_offline_gateways{instance="b"}', values: 1x40}
    promql_expr_test: [{expr: ALERTS, eval_time: 40m, exp_samples: []}]
  - interval: 1m
    input_series:
      - {series: 'frostproof_gateway_archive_failures_total{instance="a"}', values: 0+1x40}
    alert_rule_test: [{eval_time: 20m, alertname: FrostproofArchiveBacklog}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="FrostproofArchiveBacklog",alertstate="firing"})
        eval_time: 40m
        exp_samples: [{value: 1}]
  - interval: 1m
    input_series:
      - {series: 'frostproof_gateway_damaged_values{instance="a"}', values: 0x40 1x40}
    alert_rule_test: [{eval_time: 40m, alertname: FrostproofDamagedValues}]
    promql_expr_test:
      - expr: count(ALERTS{alertname="FrostproofDamagedValues",alertstate="firing"})
        eval_time: 80m
        exp_samples: [{value: 1}]
