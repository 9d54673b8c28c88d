# The deployment page, followed on real systemd

Four emulated Debian 12 machines each ran a node from the unit in `deploy/`, and one also ran the
gateway with TLS. The model was `llama-server`. These worked: readiness, a verified commit, a
`model.json` reload, the restart after SIGKILL, the epoch change of a replica replacement (which
writes under `/etc/quorate`), a stop with status 0, and a reboot.

- `useradd ... && chown ...` skipped the `chown` on a host that already had the user, so a gateway
  beside a node could not read its key.
- A fault in the test network reset every peer connection. The nodes stayed in recovery and logged
  nothing. A node now logs the connection error once a peer has been unreachable for 10 s.
- The units gained a system call filter and lost all capabilities, and passed the sequence above
  with both. `systemd-analyze security` rates the node 2.8, down from 7.7.

`promtool` 2.42 accepts the alert rules and the metrics of a node and a gateway, and every metric
that a rule names exists. Every rule on the cluster reads a gateway's metrics, so a stopped gateway
silenced them and raised nothing; `QuorateGatewayDown` covers that. `QuorateOverloaded` now reads
the headroom, which includes a saturated model.
