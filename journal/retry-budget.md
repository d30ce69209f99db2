# A budget for retries

**The problem.** After a power cut, clients' retries raised 5,400 requests a second to 29,000, and the read port took 60% of the cores that the starting nodes needed.
While the servers were off, eight clients dialled 50,000 times a second. A read went through its nodes six times, and each round also asked two nodes that held nothing.
