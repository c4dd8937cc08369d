# The wait for a block's round

## Question for separate machines

On 61 machines of 4 cores, two phases were no faster than three, with a third of a core in use. One machine cannot show why, since its trusted time is under 2 ms wide.
Where does a cycle wait there? The guess: a vote waits until its block's round has surely begun, which costs the width of trusted time in every cycle.
