# A node that learned of deletes by a repair kept the deleted records on its disk
State: fixed
Kind: broken promise
Found by: an independent tester of the store

A commit tells the store how many bytes its rows replace, and a repair did not. The deletions were too small to call for a fold by
themselves. A repair now counts the records that it deletes or replaces, on both of its paths.

Test: `TestDeletesThatARepairBringsFreeTheirRoom`. In the script all three stores shrink. It costs a search in the page for each row of a repair.
