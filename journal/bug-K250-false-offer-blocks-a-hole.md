# K250: a false offer blocks a hole

**Cause.** A chain continues at the lowest link that any member outside `restore_without` offers. A faulty member that offers the next link and never supplies it,
answers that it still searches, or does not answer, therefore keeps every node below the hole. A restored group then does not become ready.

**What operators see.** The log names the members that "claim links that they have not supplied yet". Naming them in `restore_without` ends the wait.

**Why there is no timeout.** An honest member with the only copy, a slow disk and a slow link sends the same messages for any finite time. Passing it would declare a saved bulletin lost.
An offer that carries its link would remove the false offer, but not the silence, which has the same effect. Nothing was built.
