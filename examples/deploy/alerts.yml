# Prometheus alert rules. docs/troubleshooting.md says what to do about each symptom.
groups:
  - name: timeweave
    rules:
      - alert: TimeweaveLinkSlow
        expr: min by (name) (timeweave_link_factor) < 0.5
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "The link {{ $labels.name }} has {{ $value | humanizePercentage }} of its rate"
      - alert: TimeweaveHostsSilent
        expr: max(timeweave_hosts{state="silent"}) > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} hosts are silent; `timeweave status` names them"
      - alert: TimeweaveJobWaiting
        expr: max by (name) (timeweave_job_waiting_seconds) > 60
        labels: {severity: critical}
        annotations:
          summary: "The job {{ $labels.name }} has waited {{ $value | humanizeDuration }}; see `timeweave why`"
      - alert: TimeweaveSickHost
        expr: max by (name, host) (timeweave_sick_host_lost_share) > 0
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "Replace {{ $labels.host }}: it costs {{ $labels.name }} {{ $value | humanizePercentage }} of its time; see `timeweave status`"
      - alert: TimeweavePortDamagesFrames
        expr: sum by (name) (increase(timeweave_port_damaged_frames_total[15m])) > 10
        labels: {severity: warning}
        annotations:
          summary: "Frames arrive damaged at the port {{ $labels.name }}, and are sent again; check its cable and card"
      - alert: TimeweaveJobLosingTime
        expr: sum by (name) (rate(timeweave_job_lost_seconds_total[15m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.name }} loses {{ $value | humanizePercentage }} of its time to faults"
      - alert: TimeweaveFallbackInUse
        expr: max(timeweave_fallbacks) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Jobs run on {{ $value }} fallback schedules, so the planners may be overloaded"
      - alert: TimeweaveControllerDown
        expr: min by (instance) (timeweave_ready or up{job="timeweave"}) < 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The controller {{ $labels.instance }} is down or not ready"
      - alert: TimeweaveNoLeader
        expr: (sum(timeweave_leader) or vector(0)) < 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No controller leads, so no job can start or reform"
