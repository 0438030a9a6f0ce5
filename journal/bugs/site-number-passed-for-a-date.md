# A site's number passed for part of a date

**Found by:** a tester who gave `watch` oddly named folders.

**How it showed.** `2021-05-12/10.2.0.1` lifted the jump of `2021-05-10/10.1.0.1`, where the sites share an address. So did sites named `1` and `2`, or `as20485` and `as20486`.

**Cause.** Any digits after a year were left out of the place.

**Fix.** Only a month, a day and a time are, and only from whole folders or within one name. A folder of two digits below a date is an hour, unless the path has no other name.

**Test.** `TestOnlyDatesAreLeftOutOfAFolder`, seen to fail before.

**Cost.** Folders by the day of the year are different places. So are those by the hour, if no name of a site is in the path.
