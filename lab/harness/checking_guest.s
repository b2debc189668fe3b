# A boot sector that writes each of its disks in turn, through the BIOS, and checks what it overwrites.
#
# Write N fills the sector 1 + (N mod 256) * 33 with N, as 32-bit numbers, on the first disk and then on each
# other. Before that, the sector must hold N - 256, or zeros in the first round. A boot finds the last N on the
# last disk, and goes on from there. On its serial port it prints B at a boot, a dot for each N, and !E for an
# I/O error or !W for a wrong sector, after which it halts.
        .code16
        .set BUFFER, 0x8000
        .set PACKET, 0x7000
        .set DISKS, 0x475               # The BIOS's count of them.
        xor %ax, %ax
        mov %ax, %ds
        mov %ax, %es
        mov %ax, %ss
        mov $0x6000, %sp
        cld
        sti
        mov $'B', %al
        call print
        xor %ebp, %ebp                  # N
        xor %ebx, %ebx
        mov DISKS, %cl
        add $0x7f, %cl
search: mov $0x42, %ah
        call transfer
        cmp BUFFER, %ebp
        cmovb BUFFER, %ebp
        inc %bl
        jnz search
        inc %ebp
        mov $0x80, %cl                  # A stop may have cut this N short, so it is not checked.
again:  mov %ebp, %ebx
        call write
        jb again

next:   mov $'.', %al
        call print
        .if RESTS
        hlt                             # Until the timer's next tick.
        .endif
        inc %ebp
        mov $0x80, %cl
disk:   mov %ebp, %ebx
        mov $0x42, %ah
        call transfer
        mov %ebp, %eax
        sub $256, %eax
        ja check
        xor %eax, %eax
check:  push %cx
        mov $BUFFER, %di
        mov $128, %cx
        repe scasl
        pop %cx
        mov $'W', %ah
        jne fail
        call write
        jb disk
        jmp next

# Writes N to the disk CL, and moves CL on. Sets the carry flag if there is another disk.
write:  push %cx
        mov %ebp, %eax
        mov $BUFFER, %di
        mov $128, %cx
        rep stosl
        pop %cx
        mov $0x43, %ah
        call transfer
        inc %cl
        mov DISKS, %al
        add $0x80, %al
        cmp %al, %cl
        ret

# Reads or writes, as AH says, the sector for BL of the disk CL.
transfer:
        pushal
        mov $PACKET, %si
        movl $0x10010, (%si)
        movl $BUFFER, 4(%si)
        movzbl %bl, %ebx
        imul $33, %ebx
        inc %ebx
        mov %ebx, 8(%si)
        movl $0, 12(%si)
        mov %cl, %dl
        xor %al, %al
        int $0x13
        popal
        jc error
        ret
error:  mov $'E', %ah
fail:   mov $'!', %al
        call print
        mov %ah, %al
        call print
        cli
        hlt

print:  mov $0x3f8, %dx
        out %al, %dx
        ret

        .org 510
        .word 0xaa55
