# Verifying a period from many files

Written afterwards from the code. The alternatives are reasoned, and none was measured.

`verify` took one file, and `archive_dir` had no checkpoints. An archive thus proved each bulletin, but not that a day lacked none. That
needed a running node to make one export of the whole day.

| Decision | Alternative | Why not |
| --- | --- | --- |
| The auditor states the period. | Report whatever the files prove. | Whoever supplies the files could shorten the period unnoticed. |
| Follow each sender's digests from one checkpoint to the other, and through each closing. | Compare sequence ranges. | A file of a history that a restore has discarded has valid signatures and the same sequences. |
| Read only the manifest of every file, and verify those that the chains need. | Verify all files. | One day would cost as much as the whole archive. |
| Select files by their content. | Select by name. | Names are unsigned, and exports of several members overlap. |
| Store a checkpoint as an export without bulletins. | A new format. | Both verifiers would need it. |
| Copy the two checkpoints around each hour. | Copy that of each minute. | 1,440 files a day in place of 48, and periods mostly end at full hours. |
| The copier stores no progress, and passes over all hours daily. | A stored position. | It would miss checkpoints that are fetched later, and lost files. |

An opening entry has no sequence, so no manifest shows which file has it. While a chain is unconnected and no sequence is missing, the
verifier reads further files by their distance from the period. It reads a file again if others have since advanced a chain to one of
its links. An invalid file does not end the run, so that the error also names the sequences that no valid file has.

The cost: every run opens every file of the directory once, and the result is never pinned.
