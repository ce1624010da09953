# Two nodes ran one vCPU after a repair

**Found by** a separate review of the CPU and memory.

**How it showed.** With 50 vCPUs for each core and ordinary kills, two nodes saved the same vCPU, and a program could hang.

**Cause.** A lender and a borrower both report on one vCPU. Each node added the reports in its own order, and then followed its own placement.

**Fix.** [One node decides, and a refused message undoes its epoch](../one-placement.md).

**Cost.** One message to each peer for each move, and a new version of the protocol.

**Tests.** `tests/defects/placement/vcpu-on-two-nodes-after-a-repair`, and `checks/sim/tests/agreement.rs`.
