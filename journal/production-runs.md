# The production shape on many machines

## The questions for 24 dense nodes

These were written before the machines started. One machine cannot answer them: it has no room for 24 nodes of 37.5 million records, and its cores do not stall as these hosts do.

1. Does the production mix still collapse at three times its peak, and how soon are the limits back?
2. Do the new rules for relief and hand-backs hold when two nodes and the leading sealer are away?
3. Where do a write's microseconds go at the full density, and where do a start's after a power cut? The profiles decide what is made faster.
4. Why are transactions and kept writes late at a load that plain writes bear?
5. Do the scripts work with an archive and a bucket, so that the full size can be run once?
