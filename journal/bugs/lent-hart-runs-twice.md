# A lent hart's work was done twice

**Found by** a separate review of the CPU and memory.

**How it showed.** With `SPANVM_LENDING=always` and no fault, 18,000 atomic additions gave 18,800, and other runs hung.

**Cause.** A lender and a borrower both report on one vCPU. Each node added the reports in its own order, and then followed its own placement.

**Fix.** [One node decides, and a refused message undoes its epoch](../one-placement.md).

**Cost.** One message to each peer for each move, and a new version of the protocol.

**Tests.** `tests/defects/placement/lent-hart-runs-twice`, and `checks/sim/tests/agreement.rs`.
