package postgres

import (
	"errors"
	"fmt"
	"os"
	"os/user"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
)

// osUser is the account that runs PostgreSQL, which refuses to run as root.
type osUser struct {
	name     string
	uid, gid int
}

// findOSUser returns nil if PostgreSQL runs as the user of this process.
var findOSUser = sync.OnceValues(func() (*osUser, error) {
	if os.Geteuid() != 0 {
		return nil, nil //nolint:nilnil // The methods of osUser accept a nil receiver.
	}
	for _, name := range []string{"postgres", "nobody"} {
		if account, err := user.Lookup(name); err == nil {
			uid, uidErr := strconv.Atoi(account.Uid)
			gid, gidErr := strconv.Atoi(account.Gid)
			return &osUser{name: name, uid: uid, gid: gid}, errors.Join(uidErr, gidErr)
		}
	}
	return nil, errors.New("PostgreSQL cannot run as root, and neither the user postgres nor nobody exists; " +
		"run `useradd --system postgres`, or run pgrekey as an ordinary user")
})

// SetOwner gives path to the OS user that runs PostgreSQL.
func SetOwner(path string) error {
	owner, err := findOSUser()
	if owner == nil || err != nil {
		return err
	}
	return os.Lchown(path, owner.uid, owner.gid)
}

// SetFileOwner is SetOwner for an open file.
func SetFileOwner(file *os.File) error {
	owner, err := findOSUser()
	if owner == nil || err != nil {
		return err
	}
	return file.Chown(owner.uid, owner.gid)
}

func (u *osUser) buildCredential() *syscall.Credential {
	if u == nil {
		return nil
	}
	return &syscall.Credential{Uid: uint32(u.uid), Gid: uint32(u.gid)} //nolint:gosec // Both are from the user database.
}

// checkSearchPermission returns an error if the user cannot enter directory or one of its ancestors.
func (u *osUser) checkSearchPermission(directory string) error {
	if u == nil {
		return nil
	}
	resolved, err := filepath.EvalSymlinks(directory)
	if err != nil {
		return err
	}
	for _, path := range []string{directory, resolved} {
		for ; path != filepath.Dir(path); path = filepath.Dir(path) {
			var status syscall.Stat_t
			if err := syscall.Stat(path, &status); err != nil {
				return fmt.Errorf("stat %s: %w", path, err)
			}
			if status.Mode&u.selectSearchBit(&status) == 0 {
				return fmt.Errorf("the OS user %s, which runs PostgreSQL, has no search permission on %s", u.name, path)
			}
		}
	}
	return nil
}

func (u *osUser) selectSearchBit(status *syscall.Stat_t) uint32 {
	switch {
	case int(status.Uid) == u.uid:
		return syscall.S_IXUSR
	case int(status.Gid) == u.gid:
		return syscall.S_IXGRP
	default:
		return syscall.S_IXOTH
	}
}
