# Inode numbers, times and owners in the mount

## Inode numbers

A stored entry's number is a hash of its dataset plus its sequence number. An open file has no sequence number yet, so it had a random one until its name was evicted. GNU tar then did not recognize its placeholder for a symbolic link, and left an empty file of mode 000.

A hash of the path changes with a rename, and a table in the mount is unbounded and ends with it. So the close stores the number, 10 bytes in the event and in the entry. It is not an attribute, because copies carry attributes. Random 63-bit numbers would collide about once among the 4.7 billion files of a site. Each mount therefore counts up from a random start, in a range that hashes do not use: with 100,000 mounts the chance of any overlap is about 1 in 7,000.

## Directory times

| Option | Cost |
|---|---|
| Rewrite the directory's entry at each close | A read, a write and an old version for each close. A dataset's root has its entry in another shard |
| Report the dataset's last event for all of its directories | Free, but `tar` and `rsync` could never restore a directory's time |
| Keep the times of the root and of 16 recent directories in the dataset's record | Chosen. Every command rewrites that record anyway. Only a close that displaces one of the 16 writes an entry |

The times are those of the events, so both sites agree. An entry records when its modification time was last set, and the later of the two applies. For a dataset's root they come from two leaders, so an explicit time that is set within the servers' clock skew of a change can lose. The mount asks the root's own shard in a second call, and a listing of datasets leaves their attributes to lookups.

The kernel asks for the parent's attributes after every create. A call to the site for that would slow small files, so the mount advances its cached copy with the time in the mutation's result. The local clock would have made the time jump when the site's value arrived.

## Entries without an owner

They were root's with mode 0644, so every local user could read them. Plain inheritance is not enough: `mkdir` makes 0755 directories, and `put` stores 0644. Removing all bits of other users would also lock users out of their own datasets below an implicit beamline directory. The default mask 006 keeps only the search bit. Inheriting the owner on every mount was a mistake: it overrode `uid=`, and would have hidden files from a user's own private mount. Because the owner is inherited, a rename into the caller's own directory would have handed the file over; the mount therefore stores owner and mode before it moves such an entry.

## Replies that the kernel refuses

libfuse passes a reply's buffers to one `writev`, which accepts 1,024. It reports the failure and forgets the request, and the reader cannot even be killed. Joining the buffers in the read path would fix one caller. All replies now pass through one function, which joins them and answers a refused reply with `EIO`. The first test passed without the fix: parts that are uploaded in parallel are read as short spans, which the reader joins.
