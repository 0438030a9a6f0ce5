# Reuse, checked again

At b4781104, 4,125 fresh inputs from 9000000 kept their earlier reports when their future was changed. 474 fresh records from 9000000 had the reports of a fresh run. One did not, and [is fixed](bugs/derived-date-missed-the-first-date.md).

The aims were 5,000 and 1,000. The machine was crowded, and the runs were stopped to free it. Three batches had not ended after 40 minutes. They were not traced, but one record alone is known to take eleven.
